{{ config(materialized=var('named', 'view')) }}
select l.id, p.name, l.charge from {{ ref('latest') }} l join {{ ref('partners') }} p using (partner)
