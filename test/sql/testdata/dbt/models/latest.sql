{{ config(materialized='incremental', unique_key='id') }}
select id, partner, charge, night from {{ target.schema }}.shipments
{% if is_incremental() %} where night > (select max(night) from {{ this }}) {% endif %}
